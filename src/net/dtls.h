// The DTLS 1.2 handshake with mutual certificates, over memory instead of a socket. It also
// exchanges the ends' wire versions, and yields the keys of a RecordCipher.
//
// Threading: a DtlsContext is thread-safe and must outlive its sessions. One thread at a time uses
// a DtlsSession. Failure: the constructors and create_cipher() throw std::runtime_error.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "net/credentials.h"
#include "net/openssl.h"
#include "net/record_cipher.h"

namespace firmdb::net {

class DtlsContext {
 public:
  explicit DtlsContext(const Credentials& credentials,
                       VersionRange versions = get_build_versions());

  /// The identity in this end's certificate.
  [[nodiscard]] std::optional<Identity> get_identity() const;

 private:
  friend class DtlsSession;

  OpenSslPointer<BIO_METHOD> bio_method_;
  OpenSslPointer<SSL_CTX> context_;
  std::array<unsigned char, 32> cookie_key_{};
  /// The body of the hello extension.
  std::array<unsigned char, 2> versions_;
};

enum class HandshakeState : std::uint8_t { kInProgress, kComplete, kFailed };

class DtlsSession {
 public:
  /// `max_flight_bytes` bounds each datagram of the handshake.
  DtlsSession(const DtlsContext& context, std::size_t max_flight_bytes);
  DtlsSession(const DtlsSession&) = delete;
  DtlsSession& operator=(const DtlsSession&) = delete;

  /// Makes this end the responder. Returns true if `datagram` is a ClientHello with the cookie for
  /// `peer_key`. Otherwise the output may hold a cookie challenge, and the session is unusable.
  bool verify_cookie(ByteView datagram, ByteView peer_key);
  /// Sets the ClientHello's server name, which the handshake authenticates.
  void set_server_name(std::string name);
  /// Empty if the ClientHello has none.
  [[nodiscard]] std::string_view get_server_name() const;
  /// An empty `datagram` starts the handshake, or retransmits if the timeout has passed.
  HandshakeState continue_handshake(ByteView datagram);
  /// Returns the datagrams that the handshake has produced.
  std::vector<Bytes> take_output() { return std::exchange(output_, {}); }
  /// Call it on the thread that saw kFailed.
  [[nodiscard]] std::string describe_failure() const;
  /// Requires a complete handshake.
  [[nodiscard]] std::optional<Identity> get_peer_identity() const;
  /// When the peer's certificate or its authority expires. Requires a complete handshake.
  [[nodiscard]] WallTime get_peer_expiry() const;
  /// From the peer's hello, which only a complete handshake has authenticated.
  [[nodiscard]] std::optional<VersionRange> get_peer_versions() const { return peer_versions_; }
  /// Requires a complete handshake, and may be called once. Returns null if that lacked the
  /// extended master secret, without which two sessions can be made to share keys (RFC 7627).
  std::unique_ptr<RecordCipher> create_cipher(const KeyUsage& max_usage);

 private:
  friend class DtlsContext;

  static void install_callbacks(SSL_CTX& context, BIO_METHOD& method);
  static bool add_version_extension(SSL_CTX& context);
  int read_input(std::span<char> buffer);
  void write_output(ByteView bytes);

  const DtlsContext& context_;
  OpenSslPointer<SSL> ssl_;
  std::size_t max_flight_bytes_;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> cookie_{};
  ByteView input_;
  std::vector<Bytes> output_;
  std::optional<VersionRange> peer_versions_;
  bool has_cipher_ = false;
};

}  // namespace firmdb::net
