#include "net/credentials.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <fstream>
#include <sstream>

#include "net/descriptor.h"
#include "net/openssl.h"

namespace firmdb::net {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kAuthorityCertificateFile = "ca.crt";
constexpr std::string_view kAuthorityKeyFile = "ca.key";
constexpr mode_t kPrivateMode = S_IRUSR | S_IWUSR;
/// Validity starts in the past, so that a node whose clock is wrong still connects and is
/// diagnosed.
constexpr int kBackdatedDays = 30;
constexpr int kValidDays = 3650;

std::string read_file(const fs::path& path) {
  const std::ifstream file(path);
  check_system_call(file.is_open(), "read " + path.string());
  std::ostringstream contents;
  contents << file.rdbuf();
  return contents.str();
}

/// Either argument may be null.
std::string format_pem(const X509* certificate, const EVP_PKEY* key) {
  const OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()));
  check_openssl_call(
      (certificate == nullptr || PEM_write_bio_X509(output.get(), certificate) == 1) &&
          (key == nullptr ||
           PEM_write_bio_PrivateKey(output.get(), key, nullptr, nullptr, 0, nullptr, nullptr) == 1),
      "write PEM text");
  char* text = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &text));
  return {text, size};
}

/// A new key and its certificate.
struct CertificateBuilder {
  CertificateBuilder(std::string_view unit, std::string_view name) {
    std::uint64_t serial = 0;
    X509* const target = certificate.get();
    check_openssl_call(
        key && certificate &&
            RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1 &&
            ASN1_INTEGER_set_uint64(X509_get_serialNumber(target), serial) == 1 &&
            X509_set_version(target, X509_VERSION_3) == 1 &&
            X509_set_pubkey(target, key.get()) == 1 &&
            X509_time_adj_ex(X509_getm_notBefore(target), -kBackdatedDays, 0, nullptr) != nullptr &&
            X509_time_adj_ex(X509_getm_notAfter(target), kValidDays, 0, nullptr) != nullptr,
        "create a certificate");
    add_subject_field(NID_organizationalUnitName, unit);
    add_subject_field(NID_commonName, name);
  }

  void add_subject_field(int field_id, std::string_view text) const {
    check_openssl_call(X509_NAME_add_entry_by_NID(
                           X509_get_subject_name(certificate.get()), field_id, MBSTRING_UTF8,
                           reinterpret_cast<const unsigned char*>(text.data()),
                           static_cast<int>(text.size()), -1, 0) == 1,
                       "set a certificate's subject");
  }

  void add_extension(X509& issuer, int extension_id, const char* value) const {
    X509V3_CTX context{};
    X509V3_set_ctx(&context, &issuer, certificate.get(), nullptr, nullptr, 0);
    const OpenSslPointer<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, extension_id, value));
    check_openssl_call(extension && X509_add_ext(certificate.get(), extension.get(), -1) == 1,
                       "add a certificate extension");
  }

  void sign_certificate(X509& issuer, EVP_PKEY& issuer_key) const {
    add_extension(issuer, NID_subject_key_identifier, "hash");
    add_extension(issuer, NID_authority_key_identifier, "keyid:always");
    check_openssl_call(
        X509_set_issuer_name(certificate.get(), X509_get_subject_name(&issuer)) == 1 &&
            X509_sign(certificate.get(), &issuer_key, EVP_sha256()) > 0,
        "sign a certificate");
  }

  OpenSslPointer<EVP_PKEY> key{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")};
  OpenSslPointer<X509> certificate{X509_new()};
};

Identity make_role_identity(std::string_view role) {
  constexpr std::size_t kMaxRoleLength = 63;
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '-';
  };
  if (role.empty() || role.size() > kMaxRoleLength || !std::ranges::all_of(role, is_allowed)) {
    throw std::runtime_error(
        fmt::format("role \"{}\" must be 1 to {} ASCII letters, digits, underscores or hyphens",
                    role, kMaxRoleLength));
  }
  return {std::string(role), std::nullopt};
}

fs::path get_identity_path(const fs::path& directory, const Identity& identity) {
  return directory / fmt::format("{}{}.pem", identity.node ? "" : "role-", identity.name);
}

fs::path issue_certificate(const fs::path& directory, const Identity& identity) {
  fs::path path = get_identity_path(directory, identity);
  if (fs::exists(path)) {
    return path;
  }
  const auto issuer = parse_certificate(read_file(directory / kAuthorityCertificateFile));
  const auto issuer_key = parse_private_key(read_file(directory / kAuthorityKeyFile));
  const CertificateBuilder builder(identity.node ? kNodeUnit : kRoleUnit, identity.name);
  builder.add_extension(*issuer, NID_basic_constraints, "critical,CA:FALSE");
  builder.add_extension(*issuer, NID_key_usage, "critical,digitalSignature");
  builder.add_extension(*issuer, NID_ext_key_usage,
                        identity.node ? "serverAuth,clientAuth" : "clientAuth");
  builder.sign_certificate(*issuer, *issuer_key);
  replace_file(path, format_pem(builder.certificate.get(), builder.key.get()), kPrivateMode);
  return path;
}

void verify_credentials(const Credentials& credentials, const Identity& identity) {
  const auto certificate = parse_certificate(credentials.identity_pem);
  check_openssl_call(X509_check_private_key(certificate.get(),
                                            parse_private_key(credentials.identity_pem).get()) == 1,
                     "use the private key");
  const OpenSslPointer<X509_STORE> store(X509_STORE_new());
  const OpenSslPointer<X509_STORE_CTX> context(X509_STORE_CTX_new());
  check_openssl_call(
      X509_STORE_add_cert(store.get(), parse_certificate(credentials.authority_pem).get()) == 1 &&
          X509_STORE_CTX_init(context.get(), store.get(), certificate.get(), nullptr) == 1,
      "load the authority");
  if (X509_verify_cert(context.get()) != 1) {
    throw std::runtime_error(
        fmt::format("verification against {} failed: {}", kAuthorityCertificateFile,
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get()))));
  }
  if (read_identity(*certificate) != identity) {
    throw std::runtime_error(fmt::format("the certificate was not issued to {}", identity.name));
  }
}

Credentials load_credentials(const fs::path& directory, const Identity& identity) {
  const fs::path path = get_identity_path(directory, identity);
  Credentials credentials{read_file(directory / kAuthorityCertificateFile), read_file(path)};
  try {
    verify_credentials(credentials, identity);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
  return credentials;
}

}  // namespace

void create_authority(const fs::path& directory) {
  if (fs::exists(directory / kAuthorityCertificateFile)) {
    return;
  }
  fs::create_directories(directory);
  const CertificateBuilder builder("authority", "FirmDB cluster");
  X509& certificate = *builder.certificate;
  builder.add_extension(certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  builder.add_extension(certificate, NID_key_usage, "critical,keyCertSign");
  builder.sign_certificate(certificate, *builder.key);
  replace_file(directory / kAuthorityKeyFile, format_pem(nullptr, builder.key.get()), kPrivateMode);
  replace_file(directory / kAuthorityCertificateFile, format_pem(&certificate, nullptr),
               kPrivateMode | S_IRGRP | S_IROTH);
}

fs::path issue_node_certificate(const fs::path& directory, NodeId node) {
  return issue_certificate(directory, make_node_identity(node));
}

fs::path issue_role_certificate(const fs::path& directory, std::string_view role) {
  return issue_certificate(directory, make_role_identity(role));
}

Credentials load_node_credentials(const fs::path& directory, NodeId node) {
  return load_credentials(directory, make_node_identity(node));
}

Credentials load_role_credentials(const fs::path& directory, std::string_view role) {
  return load_credentials(directory, make_role_identity(role));
}

}  // namespace firmdb::net
