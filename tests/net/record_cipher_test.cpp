#include "net/record_cipher.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "net/dtls.h"
#include "tests/net/endpoint_fixture.h"

namespace firmdb::net {
namespace {

constexpr RecordSecret kFirstSecret{{1}, {2}};
constexpr RecordSecret kSecondSecret{{3}, {4}};
const KeyUsage kMaxUsage = TransportOptions().max_key_usage;

Bytes encrypt_record(RecordCipher& cipher, ByteView plaintext) {
  Bytes datagram(plaintext.size() + kRecordOverheadBytes, '\0');
  datagram.resize(
      cipher.encrypt_record({.location = 5, .session = SessionId{6}}, plaintext, datagram));
  return datagram;
}

RecordStatus decrypt_record(RecordCipher& cipher, ByteView datagram) {
  std::array<char, 100> buffer{};
  return cipher.decrypt_record(datagram, buffer).status;
}

class RecordCipherTest : public testing::Test {
 protected:
  RecordCipher sender_{kFirstSecret, kSecondSecret, kMaxUsage};
  RecordCipher receiver_{kSecondSecret, kFirstSecret, kMaxUsage};
};

// Another implementation of AES-GCM computed the expected bytes from docs/formats/wire.md.
TEST_F(RecordCipherTest, MatchesTheDocumentedFormat) {
  for (int count = 0; count < 0x102; ++count) {
    encrypt_record(sender_, "skipped");
  }
  EXPECT_EQ(absl::BytesToHexString(encrypt_record(sender_, "trip")),
            "0702000500060000000000000002010000040002cd0fb32010a25da93866274cb092d876eba3d7");
}

TEST_F(RecordCipherTest, AnyChangedOrMissingByteIsRefusedAndLeavesTheWindow) {
  const Bytes datagram = encrypt_record(sender_, "trip");
  for (std::size_t index = 0; index < datagram.size(); ++index) {
    Bytes changed = datagram;
    changed[index] ^= 1;
    EXPECT_EQ(decrypt_record(receiver_, changed), RecordStatus::kRejected) << index;
    EXPECT_EQ(decrypt_record(receiver_, datagram.substr(0, index)), RecordStatus::kRejected);
  }
  std::array<char, 4> buffer{};
  EXPECT_EQ(receiver_.decrypt_record(datagram + "padding", buffer).plaintext, "trip");
  EXPECT_EQ(decrypt_record(receiver_, datagram), RecordStatus::kDuplicate);
}

TEST_F(RecordCipherTest, RejectsAPlaintextLargerThanTheBuffer) {
  EXPECT_EQ(decrypt_record(receiver_, encrypt_record(sender_, Bytes(101, 'x'))),
            RecordStatus::kRejected);
}

TEST_F(RecordCipherTest, AcceptsARecordThatManyHaveOvertaken) {
  const Bytes too_old = encrypt_record(sender_, "too old");
  const Bytes oldest = encrypt_record(sender_, "oldest");
  for (std::uint64_t count = 1; count < ReplayWindow::kSize; ++count) {
    ASSERT_EQ(decrypt_record(receiver_, encrypt_record(sender_, "later")), RecordStatus::kAccepted);
  }
  EXPECT_EQ(decrypt_record(receiver_, too_old), RecordStatus::kDuplicate);
  EXPECT_EQ(decrypt_record(receiver_, oldest), RecordStatus::kAccepted);
  EXPECT_FALSE(receiver_.has_reached({.sent_record_count = 1, .rejected_record_count = 1}));
}

TEST_F(RecordCipherTest, StopsBothDirectionsAtEitherLimit) {
  constexpr KeyUsage kLimit{.sent_record_count = 1, .rejected_record_count = 1};
  RecordCipher exhausted(kSecondSecret, kFirstSecret, kLimit);
  RecordCipher forged(kSecondSecret, kFirstSecret, kLimit);
  const Bytes own_record = encrypt_record(exhausted, "last");
  ASSERT_NE(own_record, "");
  ASSERT_EQ(decrypt_record(forged, own_record), RecordStatus::kRejected);
  for (RecordCipher* cipher : {&exhausted, &forged}) {
    EXPECT_EQ(encrypt_record(*cipher, "trip"), "");
    EXPECT_EQ(decrypt_record(*cipher, encrypt_record(sender_, "trip")), RecordStatus::kRejected);
  }
}

TEST(ReplayWindowTest, AgreesWithASet) {
  ReplayWindow window;
  std::set<std::uint64_t> accepted;
  std::uint64_t largest = 0;
  std::mt19937 random;
  for (int count = 0; count < 200'000; ++count) {
    const std::uint64_t number = random() % 1000 == 0
                                     ? largest + (random() % (3 * ReplayWindow::kSize))
                                     : largest + 5 - (random() % std::min(largest + 6, 5000UL));
    const bool is_new = !accepted.contains(number) && number + ReplayWindow::kSize > largest;
    ASSERT_EQ(window.is_new(number), is_new) << number << " after " << largest;
    if (is_new) {
      window.accept_number(number);
      accepted.insert(number);
      largest = std::max(largest, number);
    }
  }
}

/// Runs handshakes in memory, between ends that support wire versions 7 to 9.
class HandshakeTest : public EndpointTest {
 protected:
  static constexpr std::size_t kFlightBytes = 4000;

  /// `change_hello` may modify each ClientHello. Returns true if both ends complete.
  bool run_handshake(const std::function<void(Bytes&)>& change_hello = [](Bytes&) {}) {
    DtlsSession challenger(context_, kFlightBytes);
    initiator_.emplace(context_, kFlightBytes);
    responder_.emplace(context_, kFlightBytes);
    Bytes challenge;
    for (DtlsSession* listener : {&challenger, &*responder_}) {
      initiator_->continue_handshake(challenge);
      Bytes hello = initiator_->take_output().at(0);
      change_hello(hello);
      if (!listener->verify_cookie(hello, "address")) {
        challenge = listener->take_output().at(0);
      }
    }
    responder_->continue_handshake({});
    initiator_->continue_handshake(responder_->take_output().at(0));
    return responder_->continue_handshake(initiator_->take_output().at(0)) ==
               HandshakeState::kComplete &&
           initiator_->continue_handshake(responder_->take_output().at(0)) ==
               HandshakeState::kComplete;
  }

  const DtlsContext context_{make_node_options(kFirstNode).credentials, {7, 9}};
  std::optional<DtlsSession> initiator_;
  std::optional<DtlsSession> responder_;
};

TEST_F(HandshakeTest, EachDirectionOfEachHandshakeHasItsOwnKey) {
  std::vector<std::unique_ptr<RecordCipher>> ciphers;
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(run_handshake());
    ciphers.push_back(initiator_->create_cipher(kMaxUsage));
    ciphers.push_back(responder_->create_cipher(kMaxUsage));
  }
  for (std::size_t from = 0; from < ciphers.size(); ++from) {
    for (std::size_t to = 0; to < ciphers.size(); ++to) {
      EXPECT_EQ(decrypt_record(*ciphers[to], encrypt_record(*ciphers[from], "trip")) ==
                    RecordStatus::kAccepted,
                to == (from ^ 1U))
          << from << " to " << to;
    }
  }
}

TEST_F(HandshakeTest, FailsIfTheVersionsWereChangedInTransit) {
  EXPECT_FALSE(run_handshake([](Bytes& hello) {
    constexpr ByteView kExtension("\xFF\xDB\0\2\7\x09", 6);
    hello.at(hello.find(kExtension) + kExtension.size() - 1) = 7;
  }));
  EXPECT_EQ(responder_->get_peer_versions().value().max, 7);
}

}  // namespace
}  // namespace firmdb::net
