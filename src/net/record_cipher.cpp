#include "net/record_cipher.h"

#include <openssl/core_names.h>
#include <openssl/err.h>

#include "base/assert.h"

namespace firmdb::net {
namespace {

using RecordNumber = decltype(RecordHeader::number);

std::array<OSSL_PARAM, 2> make_tag_parameters(char* tag) {
  return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag, kTagBytes), OSSL_PARAM_END}};
}

bool finish_record(EVP_CIPHER_CTX* context) {
  // GCM has no final block.
  unsigned char unused_byte = 0;
  int byte_count = 0;
  return EVP_CipherFinal_ex(context, &unused_byte, &byte_count) == 1;
}

}  // namespace

RecordCipher::Direction::Direction(const RecordSecret& secret, bool is_sending)
    : context(EVP_CIPHER_CTX_new()), nonce_mask(secret.nonce_mask) {
  check_openssl_call(
      context && EVP_CipherInit_ex2(context.get(), EVP_aes_128_gcm(), secret.key.data(), nullptr,
                                    is_sending ? 1 : 0, nullptr) == 1,
      "set an AES-GCM key");
}

bool RecordCipher::Direction::transform_bytes(const RecordHeader& header, ByteView input,
                                              char* output) const {
  auto nonce = nonce_mask;
  for (std::size_t index = 0; index < sizeof header.number; ++index) {
    nonce[index] ^= static_cast<unsigned char>(header.number >> (8 * index));
  }
  constexpr int kSameDirection = -1;
  int byte_count = 0;
  return EVP_CipherInit_ex2(context.get(), nullptr, nullptr, nonce.data(), kSameDirection,
                            nullptr) == 1 &&
         EVP_CipherUpdate(context.get(), nullptr, &byte_count,
                          reinterpret_cast<const unsigned char*>(&header), sizeof header) == 1 &&
         EVP_CipherUpdate(context.get(), reinterpret_cast<unsigned char*>(output), &byte_count,
                          reinterpret_cast<const unsigned char*>(input.data()),
                          static_cast<int>(input.size())) == 1;
}

RecordCipher::RecordCipher(const RecordSecret& send_secret, const RecordSecret& receive_secret,
                           const KeyUsage& max_usage)
    : sender_(send_secret, true), receiver_(receive_secret, false), max_usage_(max_usage) {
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
  char* const ciphertext = datagram.data() + sizeof header;
  EVP_CIPHER_CTX* const context = sender_.context.get();
  if (!sender_.transform_bytes(header, plaintext, ciphertext) || !finish_record(context) ||
      EVP_CIPHER_CTX_get_params(
          context, make_tag_parameters(ciphertext + plaintext.size()).data()) != 1) [[unlikely]] {
    ERR_clear_error();
    return 0;
  }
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
  std::array<char, kTagBytes> tag{};
  datagram.copy(tag.data(), tag.size(), sizeof header + plaintext_bytes);
  EVP_CIPHER_CTX* const context = receiver_.context.get();
  if (!receiver_.transform_bytes(header, datagram.substr(sizeof header, plaintext_bytes),
                                 buffer.data()) ||
      EVP_CIPHER_CTX_set_params(context, make_tag_parameters(tag.data()).data()) != 1 ||
      !finish_record(context)) [[unlikely]] {
    ERR_clear_error();
    ++usage_.rejected_record_count;
    return {};
  }
  replay_window_.accept_number(header.number);
  return {RecordStatus::kAccepted, {buffer.data(), plaintext_bytes}};
}

}  // namespace firmdb::net
