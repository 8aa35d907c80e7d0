#include "net/record_cipher.h"

#include <nettle/memops.h>

#include "base/assert.h"

namespace firmdb::net {
namespace {

using RecordNumber = decltype(RecordHeader::number);

const std::uint8_t* to_octets(const void* bytes) { return static_cast<const std::uint8_t*>(bytes); }
std::uint8_t* to_octets(void* bytes) { return static_cast<std::uint8_t*>(bytes); }

}  // namespace

RecordCipher::Direction::Direction(const RecordSecret& secret) : nonce_mask(secret.nonce_mask) {
  gcm_aes128_set_key(&context, secret.key.data());
}

RecordCipher::Direction::~Direction() { ::explicit_bzero(&context, sizeof context); }

void RecordCipher::Direction::start_record(const RecordHeader& header) {
  auto nonce = nonce_mask;
  for (std::size_t index = 0; index < sizeof header.number; ++index) {
    nonce[index] ^= static_cast<std::uint8_t>(header.number >> (8 * index));
  }
  gcm_aes128_set_iv(&context, nonce.size(), nonce.data());
  gcm_aes128_update(&context, sizeof header, to_octets(&header));
}

RecordCipher::RecordCipher(const RecordSecret& send_secret, const RecordSecret& receive_secret,
                           const KeyUsage& max_usage)
    : max_usage_(max_usage), sender_(send_secret), receiver_(receive_secret) {
  // Invariant: a record's number never wraps around, so no nonce repeats.
  FIRMDB_ASSERT(max_usage.sent_record_count <= std::numeric_limits<RecordNumber>::max());
}

std::size_t RecordCipher::encrypt_record(const Envelope& envelope, ByteView plaintext,
                                         std::span<char> datagram) {
  const std::size_t datagram_bytes = plaintext.size() + kRecordOverheadBytes;
  FIRMDB_ASSERT(datagram_bytes <= std::min(datagram.size(), kMaxDatagramBytes));
  if (has_reached(max_usage_)) [[unlikely]] {
    return 0;
  }
  const RecordHeader header{envelope, static_cast<RecordNumber>(usage_.sent_record_count++),
                            static_cast<std::uint16_t>(plaintext.size())};
  std::memcpy(datagram.data(), &header, sizeof header);
  std::uint8_t* const ciphertext = to_octets(datagram.data() + sizeof header);
  sender_.start_record(header);
  gcm_aes128_encrypt(&sender_.context, plaintext.size(), ciphertext,
                     reinterpret_cast<const std::uint8_t*>(plaintext.data()));
  gcm_aes128_digest(&sender_.context, kTagBytes, ciphertext + plaintext.size());
  return datagram_bytes;
}

RecordCipher::Decryption RecordCipher::decrypt_record(ByteView datagram, std::span<char> buffer) {
  RecordHeader header;
  datagram.copy(reinterpret_cast<char*>(&header), sizeof header);
  const std::size_t plaintext_bytes = header.plaintext_bytes;
  if (plaintext_bytes + kRecordOverheadBytes > datagram.size() || plaintext_bytes > buffer.size() ||
      has_reached(max_usage_)) [[unlikely]] {
    return {};
  }
  if (!replay_window_.is_new(header.number)) [[unlikely]] {
    return {RecordStatus::kDuplicate};
  }
  const std::uint8_t* const ciphertext = to_octets(datagram.data() + sizeof header);
  std::array<std::uint8_t, kTagBytes> tag{};
  receiver_.start_record(header);
  gcm_aes128_decrypt(&receiver_.context, plaintext_bytes, to_octets(buffer.data()), ciphertext);
  gcm_aes128_digest(&receiver_.context, tag.size(), tag.data());
  // Its time does not depend on where the tags differ.
  if (memeql_sec(tag.data(), ciphertext + plaintext_bytes, tag.size()) == 0) [[unlikely]] {
    ++usage_.rejected_record_count;
    return {};
  }
  replay_window_.accept_number(header.number);
  return {RecordStatus::kAccepted, {buffer.data(), plaintext_bytes}};
}

}  // namespace firmdb::net
