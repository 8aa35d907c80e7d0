#include "net/record_cipher.h"

#include <nettle/memops.h>

#include <cstring>

#include "base/assert.h"

namespace firmdb::net {
namespace {

using RecordNumber = decltype(RecordHeader::number);

const std::uint8_t* to_octets(const void* bytes) { return static_cast<const std::uint8_t*>(bytes); }
std::uint8_t* to_octets(void* bytes) { return static_cast<std::uint8_t*>(bytes); }

void encrypt_blocks(const void* cipher, std::size_t byte_count, std::uint8_t* output,
                    const std::uint8_t* input) {
  aes128_encrypt(static_cast<const aes128_ctx*>(cipher), byte_count, output, input);
}

}  // namespace

RecordKey::RecordKey(const RecordSecret& secret) : nonce_mask_(secret.nonce_mask) {
  aes128_set_encrypt_key(&cipher_, secret.key.data());
  gcm_set_key(&hash_key_, &cipher_, encrypt_blocks);
}

RecordKey::~RecordKey() {
  ::explicit_bzero(&cipher_, sizeof cipher_);
  ::explicit_bzero(&hash_key_, sizeof hash_key_);
}

gcm_ctx RecordKey::start_record(const RecordHeader& header) const {
  auto nonce = nonce_mask_;
  for (std::size_t index = 0; index < sizeof header.number; ++index) {
    nonce[index] ^= static_cast<std::uint8_t>(header.number >> (8 * index));
  }
  gcm_ctx context{};
  gcm_set_iv(&context, &hash_key_, nonce.size(), nonce.data());
  gcm_update(&context, &hash_key_, sizeof header, to_octets(&header));
  return context;
}

void RecordKey::seal_record(char* record) const {
  RecordHeader header;
  std::memcpy(&header, record, sizeof header);
  std::uint8_t* const text = to_octets(record + sizeof header);
  gcm_ctx context = start_record(header);
  gcm_encrypt(&context, &hash_key_, &cipher_, encrypt_blocks, header.plaintext_bytes, text, text);
  gcm_digest(&context, &hash_key_, &cipher_, encrypt_blocks, kTagBytes,
             text + header.plaintext_bytes);
}

bool RecordKey::open_record(const RecordHeader& header, const char* ciphertext,
                            char* plaintext) const {
  std::array<std::uint8_t, kTagBytes> tag{};
  gcm_ctx context = start_record(header);
  gcm_decrypt(&context, &hash_key_, &cipher_, encrypt_blocks, header.plaintext_bytes,
              to_octets(plaintext), to_octets(ciphertext));
  gcm_digest(&context, &hash_key_, &cipher_, encrypt_blocks, tag.size(), tag.data());
  // Its time does not depend on where the tags differ.
  return memeql_sec(tag.data(), ciphertext + header.plaintext_bytes, tag.size()) != 0;
}

RecordCipher::RecordCipher(const RecordSecret& send_secret, const RecordSecret& receive_secret,
                           const KeyUsage& max_usage)
    : max_usage_(max_usage),
      send_key_(std::make_shared<RecordKey>(send_secret)),
      receive_key_(receive_secret) {
  // Invariant: a record's number never wraps around, so no nonce repeats.
  FIRMDB_ASSERT(max_usage.sent_record_count <= std::numeric_limits<RecordNumber>::max());
}

std::size_t RecordCipher::encrypt_record(const Envelope& envelope, ByteView plaintext,
                                         std::span<char> datagram) {
  const std::size_t datagram_bytes = write_record(envelope, plaintext, datagram);
  if (datagram_bytes > 0) {
    send_key_->seal_record(datagram.data());
  }
  return datagram_bytes;
}

std::size_t RecordCipher::write_record(const Envelope& envelope, ByteView plaintext,
                                       std::span<char> datagram) {
  const std::size_t datagram_bytes = plaintext.size() + kRecordOverheadBytes;
  FIRMDB_ASSERT(datagram_bytes <= std::min(datagram.size(), kMaxDatagramBytes));
  if (has_reached(max_usage_)) [[unlikely]] {
    return 0;
  }
  const RecordHeader header{envelope, static_cast<RecordNumber>(usage_.sent_record_count++),
                            static_cast<std::uint16_t>(plaintext.size())};
  std::memcpy(datagram.data(), &header, sizeof header);
  plaintext.copy(datagram.data() + sizeof header, plaintext.size());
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
  if (!receive_key_.open_record(header, datagram.data() + sizeof header, buffer.data()))
      [[unlikely]] {
    ++usage_.rejected_record_count;
    return {};
  }
  replay_window_.accept_number(header.number);
  return {RecordStatus::kAccepted, {buffer.data(), plaintext_bytes}};
}

}  // namespace firmdb::net
