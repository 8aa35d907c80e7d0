#include "net/openssl.h"

#include <fmt/format.h>
#include <openssl/err.h>

#include <array>
#include <charconv>

namespace firmdb::net {
namespace {

constexpr std::string_view kNodePrefix = "node-";

OpenSslPointer<BIO> open_text(std::string_view text) {
  return OpenSslPointer<BIO>(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string read_subject_field(const X509& certificate, int field_id) {
  std::array<char, 256> text{};
  const int length = X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), field_id,
                                               text.data(), text.size());
  return {text.data(), static_cast<std::size_t>(std::max(length, 0))};
}

std::optional<Identity> parse_node_name(std::string_view name) {
  const std::size_t dot_index = name.find('.');
  if (!name.starts_with(kNodePrefix) || dot_index == std::string_view::npos) {
    return std::nullopt;
  }
  const std::optional<ShardId> shard =
      parse_shard(name.substr(0, dot_index).substr(kNodePrefix.size()));
  ReplicaIndex replica = 0;
  std::from_chars(name.begin() + dot_index + 1, name.end(), replica);
  Identity identity = make_node_identity(make_node_id(shard.value_or(ShardId{}), replica));
  return identity.name == name ? std::optional(std::move(identity)) : std::nullopt;
}

}  // namespace

std::string take_openssl_error() {
  const char* const reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

void check_openssl_call(bool is_successful, std::string_view operation) {
  if (!is_successful) {
    throw std::runtime_error(fmt::format("cannot {}: {}", operation, take_openssl_error()));
  }
}

OpenSslPointer<X509> parse_certificate(std::string_view pem) {
  OpenSslPointer<X509> certificate(
      PEM_read_bio_X509(open_text(pem).get(), nullptr, nullptr, nullptr));
  check_openssl_call(certificate != nullptr, "read a PEM certificate");
  return certificate;
}

OpenSslPointer<EVP_PKEY> parse_private_key(std::string_view pem) {
  const auto refuse_passphrase = [](char*, int, int, void*) { return -1; };
  OpenSslPointer<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(open_text(pem).get(), nullptr, refuse_passphrase, nullptr));
  check_openssl_call(key != nullptr, "read an unencrypted PEM private key");
  return key;
}

std::vector<OpenSslPointer<X509>> parse_certificates(std::string_view pem) {
  const OpenSslPointer<BIO> input = open_text(pem);
  std::vector<OpenSslPointer<X509>> certificates;
  while (X509* const certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(certificate);
  }
  check_openssl_call(
      !certificates.empty() && ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE,
      "read a PEM certificate of an authority");
  ERR_clear_error();
  return certificates;
}

void add_authorities(X509_STORE& store, std::string_view pem) {
  for (const OpenSslPointer<X509>& authority : parse_certificates(pem)) {
    check_openssl_call(X509_STORE_add_cert(&store, authority.get()) == 1, "load an authority");
  }
}

WallTime find_expiry(const STACK_OF(X509) & chain) {
  WallTime expiry = WallTime::max();
  for (int index = 0; index < sk_X509_num(&chain); ++index) {
    std::tm time{};
    ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(&chain, index)), &time);
    expiry = std::min(expiry, WallTime(std::chrono::seconds(::timegm(&time))));
  }
  return expiry;
}

Identity make_node_identity(NodeId node) {
  return {fmt::format("{}{}.{}", kNodePrefix, node.get_shard(), node.replica), node};
}

std::optional<Identity> read_identity(const X509& certificate) {
  const std::string unit = read_subject_field(certificate, NID_organizationalUnitName);
  std::string name = read_subject_field(certificate, NID_commonName);
  if (unit == kNodeUnit) {
    return parse_node_name(name);
  }
  if (unit == kRoleUnit && !name.empty()) {
    return Identity{std::move(name), std::nullopt};
  }
  return std::nullopt;
}

}  // namespace firmdb::net
