#include "net/dtls.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "base/assert.h"

namespace firmdb::net {
namespace {

/// OpenSSL treats a timer as expired 15 ms early.
constexpr unsigned kFirstTimeoutUs = 45'000;
constexpr unsigned kMaxTimeoutUs = 200'000;
/// Both are from the ranges for private use: RFC 8446, section 11, and RFC 5705, section 4.
constexpr unsigned kVersionExtensionType = 0xFFDB;
constexpr std::string_view kExporterLabel = "EXPERIMENTAL firmdb records";

DtlsSession& get_session(BIO* bio) { return *static_cast<DtlsSession*>(BIO_get_data(bio)); }

}  // namespace

DtlsContext::DtlsContext(const Credentials& credentials, VersionRange versions)
    : bio_method_(BIO_meth_new(BIO_TYPE_SOURCE_SINK, "firmdb datagram")),
      context_(SSL_CTX_new(DTLS_method())),
      versions_{versions.min, versions.max} {
  SSL_CTX* const context = context_.get();
  check_openssl_call(bio_method_ && context_ &&
                         SSL_CTX_set_min_proto_version(context, DTLS1_2_VERSION) == 1 &&
                         SSL_CTX_set_max_proto_version(context, DTLS1_2_VERSION) == 1 &&
                         SSL_CTX_set_cipher_list(context, "ECDHE-ECDSA-AES128-GCM-SHA256") == 1 &&
                         SSL_CTX_set1_groups_list(context, "X25519:P-256") == 1 &&
                         DtlsSession::add_version_extension(*context) &&
                         RAND_bytes(cookie_key_.data(), cookie_key_.size()) == 1,
                     "configure DTLS");
  check_openssl_call(
      SSL_CTX_use_certificate(context, parse_certificate(credentials.identity_pem).get()) == 1 &&
          SSL_CTX_use_PrivateKey(context, parse_private_key(credentials.identity_pem).get()) == 1,
      "load the credentials");
  add_authorities(*SSL_CTX_get_cert_store(context), credentials.authority_pem);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_options(context, SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  DtlsSession::install_callbacks(*context, *bio_method_);
}

std::optional<Identity> DtlsContext::get_identity() const {
  return read_identity(*SSL_CTX_get0_certificate(context_.get()));
}

void DtlsSession::install_callbacks(SSL_CTX& context, BIO_METHOD& method) {
  BIO_meth_set_read(&method, [](BIO* bio, char* data, int size) {
    BIO_set_retry_read(bio);
    return get_session(bio).read_input({data, static_cast<std::size_t>(size)});
  });
  BIO_meth_set_write(&method, [](BIO* bio, const char* data, int size) {
    get_session(bio).write_output({data, static_cast<std::size_t>(size)});
    return size;
  });
  BIO_meth_set_ctrl(
      &method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
  SSL_CTX_set_cookie_generate_cb(&context, [](SSL* ssl, unsigned char* cookie, unsigned* size) {
    const auto& expected = get_session(SSL_get_rbio(ssl)).cookie_;
    std::ranges::copy(expected, cookie);
    *size = expected.size();
    return 1;
  });
  SSL_CTX_set_cookie_verify_cb(&context, [](SSL* ssl, const unsigned char* cookie, unsigned size) {
    const auto& expected = get_session(SSL_get_rbio(ssl)).cookie_;
    return size == expected.size() && CRYPTO_memcmp(cookie, expected.data(), size) == 0 ? 1 : 0;
  });
}

// The Finished messages cover both hellos, so nobody can force a lower version.
bool DtlsSession::add_version_extension(SSL_CTX& context) {
  const auto write_versions = [](SSL* ssl, unsigned, unsigned, const unsigned char** bytes,
                                 std::size_t* size, X509*, std::size_t, int*, void*) {
    const auto& versions = get_session(SSL_get_rbio(ssl)).context_.versions_;
    *bytes = versions.data();
    *size = versions.size();
    return 1;
  };
  const auto read_versions = [](SSL* ssl, unsigned, unsigned, const unsigned char* bytes,
                                std::size_t size, X509*, std::size_t, int*, void*) {
    if (size >= 2) {
      get_session(SSL_get_rbio(ssl)).peer_versions_ = {bytes[0], bytes[1]};
    }
    return 1;
  };
  return SSL_CTX_add_custom_ext(&context, kVersionExtensionType,
                                SSL_EXT_CLIENT_HELLO | SSL_EXT_TLS1_2_SERVER_HELLO, write_versions,
                                nullptr, nullptr, read_versions, nullptr) == 1;
}

DtlsSession::DtlsSession(const DtlsContext& context, std::size_t max_flight_bytes)
    : context_(context),
      ssl_(SSL_new(context.context_.get())),
      max_flight_bytes_(max_flight_bytes) {
  BIO* const bio = ssl_ ? BIO_new(context.bio_method_.get()) : nullptr;
  check_openssl_call(bio != nullptr, "create a DTLS session");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_connect_state(ssl_.get());
  SSL_set_mtu(ssl_.get(), max_flight_bytes);
  DTLS_set_timer_cb(ssl_.get(), [](SSL*, unsigned previous_us) {
    return std::clamp(2 * previous_us, kFirstTimeoutUs, kMaxTimeoutUs);
  });
}

int DtlsSession::read_input(std::span<char> buffer) {
  const std::size_t size = std::exchange(input_, {}).copy(buffer.data(), buffer.size());
  return size > 0 ? static_cast<int>(size) : -1;
}

void DtlsSession::write_output(ByteView bytes) {
  if (!output_.empty() && output_.back().size() + bytes.size() <= max_flight_bytes_) {
    output_.back().append(bytes);
  } else {
    output_.emplace_back(bytes);
  }
}

bool DtlsSession::verify_cookie(ByteView datagram, ByteView peer_key) {
  SSL_set_accept_state(ssl_.get());
  input_ = datagram;
  const OpenSslPointer<BIO_ADDR> unused_address(BIO_ADDR_new());
  const bool is_verified =
      HMAC(EVP_sha256(), context_.cookie_key_.data(), context_.cookie_key_.size(),
           reinterpret_cast<const unsigned char*>(peer_key.data()), peer_key.size(), cookie_.data(),
           nullptr) != nullptr &&
      DTLSv1_listen(ssl_.get(), unused_address.get()) == 1;
  input_ = {};
  return is_verified;
}

void DtlsSession::set_server_name(std::string name) {
  check_openssl_call(SSL_ctrl(ssl_.get(), SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name,
                              name.data()) == 1,
                     "set the server name");
}

std::string_view DtlsSession::get_server_name() const {
  const char* const name = SSL_get_servername(ssl_.get(), TLSEXT_NAMETYPE_host_name);
  return name != nullptr ? name : "";
}

HandshakeState DtlsSession::continue_handshake(ByteView datagram) {
  ERR_clear_error();
  if (datagram.empty() && DTLSv1_handle_timeout(ssl_.get()) < 0) {
    return HandshakeState::kFailed;
  }
  input_ = datagram;
  const int result = SSL_do_handshake(ssl_.get());
  input_ = {};
  if (result == 1) {
    return HandshakeState::kComplete;
  }
  return SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ ? HandshakeState::kInProgress
                                                                  : HandshakeState::kFailed;
}

std::string DtlsSession::describe_failure() const {
  const long result = SSL_get_verify_result(ssl_.get());
  return take_openssl_error() +
         (result == X509_V_OK ? "" : std::string(": ") + X509_verify_cert_error_string(result));
}

std::optional<Identity> DtlsSession::get_peer_identity() const {
  return read_identity(*SSL_get0_peer_certificate(ssl_.get()));
}

WallTime DtlsSession::get_peer_expiry() const {
  return find_expiry(*SSL_get0_verified_chain(ssl_.get()));
}

std::unique_ptr<RecordCipher> DtlsSession::create_cipher(const KeyUsage& max_usage) {
  FIRMDB_ASSERT(!std::exchange(has_cipher_, true));
  if (SSL_get_extms_support(ssl_.get()) != 1) {
    return nullptr;
  }
  // The initiator sends with the first.
  std::array<RecordSecret, 2> secrets;
  static_assert(std::has_unique_object_representations_v<RecordSecret>);
  const absl::Cleanup erase_secrets = [&] { OPENSSL_cleanse(secrets.data(), sizeof secrets); };
  check_openssl_call(
      SSL_export_keying_material(ssl_.get(), reinterpret_cast<unsigned char*>(secrets.data()),
                                 sizeof secrets, kExporterLabel.data(), kExporterLabel.size(),
                                 nullptr, 0, 0) == 1,
      "export the keys of a handshake");
  const std::size_t own_index = SSL_is_server(ssl_.get()) == 1 ? 1 : 0;
  return std::make_unique<RecordCipher>(secrets[own_index], secrets[1 - own_index], max_usage);
}

}  // namespace firmdb::net
