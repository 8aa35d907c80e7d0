// Ownership and errors of OpenSSL objects, and the identity in a certificate.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <vector>

#include "base/actor.h"

namespace firmdb::net {

struct OpenSslDeleter {
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(BIO_ADDR* object) const { BIO_ADDR_free(object); }
  void operator()(BIO_METHOD* object) const { BIO_meth_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
  void operator()(X509_STORE* object) const { X509_STORE_free(object); }
  void operator()(X509_STORE_CTX* object) const { X509_STORE_CTX_free(object); }
};

template <typename T>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter>;

/// Returns the text of the thread's first queued error, and clears the queue.
std::string take_openssl_error();
/// Throws std::runtime_error with the text "cannot <operation>" unless `is_successful`.
void check_openssl_call(bool is_successful, std::string_view operation);

/// These read the first object of their type, and throw std::runtime_error.
OpenSslPointer<X509> parse_certificate(std::string_view pem);
OpenSslPointer<EVP_PKEY> parse_private_key(std::string_view pem);
/// Reads one or more certificates. Throws std::runtime_error if any is malformed.
std::vector<OpenSslPointer<X509>> parse_certificates(std::string_view pem);
void add_authorities(X509_STORE& store, std::string_view pem);
/// The earliest end of validity in a verified chain.
WallTime find_expiry(const STACK_OF(X509) & chain);

/// The organizational units that distinguish the two kinds of certificate.
inline constexpr std::string_view kNodeUnit = "node";
inline constexpr std::string_view kRoleUnit = "role";

struct Identity {
  /// The common name.
  std::string name;
  /// Set only for a node certificate.
  std::optional<NodeId> node;

  bool operator==(const Identity&) const = default;
};

Identity make_node_identity(NodeId node);
/// Returns nullopt unless the subject is that of a node or a role. Does not verify `certificate`.
std::optional<Identity> read_identity(const X509& certificate);

}  // namespace firmdb::net
