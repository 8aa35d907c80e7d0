#include "net/credentials.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <openssl/err.h>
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
constexpr mode_t kPublicMode = kPrivateMode | S_IRGRP | S_IROTH;
/// Validity starts in the past, so that a node whose clock is wrong still connects and is
/// diagnosed.
constexpr int kBackdatedDays = 30;

std::string read_file(const fs::path& path) {
  const std::ifstream file(path);
  check_system_call(file.is_open(), "read " + path.string());
  std::ostringstream contents;
  contents << file.rdbuf();
  return contents.str();
}

/// Adds `path` to the message of an error.
template <typename Function>
auto run_for_file(const fs::path& path, Function function) {
  try {
    return function();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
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
  CertificateBuilder(std::string_view unit, std::string_view name, int valid_days) {
    std::uint64_t serial = 0;
    X509* const target = certificate.get();
    check_openssl_call(
        key && certificate &&
            RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1 &&
            ASN1_INTEGER_set_uint64(X509_get_serialNumber(target), serial) == 1 &&
            X509_set_version(target, X509_VERSION_3) == 1 &&
            X509_set_pubkey(target, key.get()) == 1 &&
            X509_time_adj_ex(X509_getm_notBefore(target), -kBackdatedDays, 0, nullptr) != nullptr &&
            X509_time_adj_ex(X509_getm_notAfter(target), valid_days, 0, nullptr) != nullptr,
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

std::vector<Identity> list_identities(const fs::path& directory) {
  std::vector<Identity> identities;
  for (const fs::path& path : fs::directory_iterator(directory)) {
    const std::string name = path.filename();
    if (path.extension() == ".pem" && (name.starts_with("node-") || name.starts_with("role-"))) {
      identities.push_back(run_for_file(path, [&] {
        std::optional<Identity> identity = read_identity(*parse_certificate(read_file(path)));
        if (!identity || get_identity_path(directory, *identity) != path) {
          throw std::runtime_error("the certificate's subject does not match the file name");
        }
        return *identity;
      }));
    }
  }
  return identities;
}

/// The authority in ca.crt that ca.key belongs to, and that key.
struct Issuer {
  OpenSslPointer<X509> certificate;
  OpenSslPointer<EVP_PKEY> key;
  /// Only a rotation that was interrupted between its two writes leaves a newer authority.
  bool is_newest = true;
};

Issuer find_issuer(const fs::path& directory) {
  auto authorities = parse_certificates(read_file(directory / kAuthorityCertificateFile));
  auto key = parse_private_key(read_file(directory / kAuthorityKeyFile));
  for (OpenSslPointer<X509>& authority : authorities) {
    if (EVP_PKEY_eq(X509_get0_pubkey(authority.get()), key.get()) == 1) {
      return {std::move(authority), std::move(key), &authority == authorities.data()};
    }
  }
  throw std::runtime_error(fmt::format("{} belongs to no authority in {}",
                                       (directory / kAuthorityKeyFile).string(),
                                       kAuthorityCertificateFile));
}

std::pair<OpenSslPointer<X509>, OpenSslPointer<EVP_PKEY>> load_issuer(const fs::path& directory) {
  Issuer issuer = find_issuer(directory);
  if (!issuer.is_newest) {
    throw std::runtime_error(fmt::format(
        "{} belongs to the previous authority in {}, so a rotation did not finish; run: firmdb "
        "credentials rotate",
        (directory / kAuthorityKeyFile).string(), kAuthorityCertificateFile));
  }
  return {std::move(issuer.certificate), std::move(issuer.key)};
}

void write_certificate(const fs::path& directory, const Identity& identity, int valid_days) {
  const auto [issuer, issuer_key] = load_issuer(directory);
  const CertificateBuilder builder(identity.node ? kNodeUnit : kRoleUnit, identity.name,
                                   valid_days);
  builder.add_extension(*issuer, NID_basic_constraints, "critical,CA:FALSE");
  builder.add_extension(*issuer, NID_key_usage, "critical,digitalSignature");
  builder.add_extension(*issuer, NID_ext_key_usage,
                        identity.node ? "serverAuth,clientAuth" : "clientAuth");
  builder.sign_certificate(*issuer, *issuer_key);
  replace_file(get_identity_path(directory, identity),
               format_pem(builder.certificate.get(), builder.key.get()), kPrivateMode);
}

fs::path issue_certificate(const fs::path& directory, const Identity& identity) {
  fs::path path = get_identity_path(directory, identity);
  if (!fs::exists(path)) {
    write_certificate(directory, identity, kDefaultValidDays);
  }
  return path;
}

/// Returns when they expire.
WallTime verify_credentials(const Credentials& credentials, const Identity& identity) {
  const auto certificate = parse_certificate(credentials.identity_pem);
  check_openssl_call(X509_check_private_key(certificate.get(),
                                            parse_private_key(credentials.identity_pem).get()) == 1,
                     "use the private key");
  const OpenSslPointer<X509_STORE> store(X509_STORE_new());
  const OpenSslPointer<X509_STORE_CTX> context(X509_STORE_CTX_new());
  add_authorities(*store, credentials.authority_pem);
  check_openssl_call(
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
  return find_expiry(*X509_STORE_CTX_get0_chain(context.get()));
}

Credentials load_credentials(const fs::path& directory, const Identity& identity) {
  const fs::path path = get_identity_path(directory, identity);
  Credentials credentials{read_file(directory / kAuthorityCertificateFile), read_file(path)};
  credentials.expiry =
      run_for_file(path, [&] { return verify_credentials(credentials, identity); });
  return credentials;
}

CertificateBuilder make_authority() {
  CertificateBuilder builder("authority", "FirmDB cluster", kDefaultValidDays);
  X509& certificate = *builder.certificate;
  builder.add_extension(certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  builder.add_extension(certificate, NID_key_usage, "critical,keyCertSign");
  builder.sign_certificate(certificate, *builder.key);
  return builder;
}

}  // namespace

void create_authority(const fs::path& directory) {
  if (fs::exists(directory / kAuthorityCertificateFile)) {
    return;
  }
  fs::create_directories(directory);
  if (fs::exists(directory / kAuthorityKeyFile) || !list_identities(directory).empty()) {
    throw std::runtime_error(fmt::format(
        "{} is missing, but the directory has keys; copy it back from a node or client, or "
        "delete the directory to create a new authority",
        (directory / kAuthorityCertificateFile).string()));
  }
  const CertificateBuilder authority = make_authority();
  replace_file(directory / kAuthorityKeyFile, format_pem(nullptr, authority.key.get()),
               kPrivateMode);
  replace_file(directory / kAuthorityCertificateFile,
               format_pem(authority.certificate.get(), nullptr), kPublicMode);
}

void rotate_authority(const fs::path& directory) {
  const fs::path path = directory / kAuthorityCertificateFile;
  const auto authorities = parse_certificates(read_file(path));
  const Issuer issuer = find_issuer(directory);
  if (authorities.size() > 1 && issuer.is_newest) {
    throw std::runtime_error(fmt::format("{} already has {} authorities; retire one first",
                                         path.string(), authorities.size()));
  }
  const CertificateBuilder authority = make_authority();
  // In this order, ca.key belongs to an authority in ca.crt even if the second write fails.
  replace_file(path,
               format_pem(authority.certificate.get(), nullptr) +
                   format_pem(issuer.certificate.get(), nullptr),
               kPublicMode);
  replace_file(directory / kAuthorityKeyFile, format_pem(nullptr, authority.key.get()),
               kPrivateMode);
}

std::size_t renew_certificates(const fs::path& directory, int valid_days) {
  const std::vector<Identity> identities = list_identities(directory);
  for (const Identity& identity : identities) {
    write_certificate(directory, identity, valid_days);
  }
  return identities.size();
}

void retire_authority(const fs::path& directory) {
  const auto [issuer, key] = load_issuer(directory);
  for (const Identity& identity : list_identities(directory)) {
    const fs::path path = get_identity_path(directory, identity);
    if (X509_verify(parse_certificate(read_file(path)).get(), key.get()) != 1) {
      ERR_clear_error();
      throw std::runtime_error(
          fmt::format("{} is from the previous authority; renew it first", path.string()));
    }
  }
  replace_file(directory / kAuthorityCertificateFile, format_pem(issuer.get(), nullptr),
               kPublicMode);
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
