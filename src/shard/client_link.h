// Sends replies to clients, and describes who made a request.
#pragma once

#include <fmt/format.h>

#include "protocol/client_messages.h"
#include "site/deduplication_key.h"
#include "site/node_context.h"
#include "txn/catalog_cache.h"

namespace firmdb::shard {

class ClientLink {
 public:
  ClientLink(const site::NodeContext& node, protocol::Term term) : node_(node), term_(term) {}

  template <typename Reply>
  ByteView encode_reply(const Reply& reply) {
    protocol::encode_envelope<protocol::Reply>(envelope_, term_, reply);
    return envelope_.get_view();
  }

  void send_encoded(PeerId peer, ByteView reply, Priority priority = kCompletionPriority) const {
    node_.network.send_message(peer, reply, make_options(priority));
  }

  /// Sends a reply that can contain rows of transaction `id`. A small one has `priority`. A large
  /// one ranks by the transaction's `criticality`, and is useless after its deadline.
  void send_result(PeerId peer, ByteView reply, const TransactionId& id,
                   std::optional<std::uint32_t> step, Criticality criticality,
                   Priority priority) const {
    // Without the answer of a write, its outcome is unknown, so that precedes the reads of its
    // class, and all results while such answers take little of the link's time.
    const bool is_write = priority == kCompletionPriority;
    const bool is_large =
        is_write ? !is_prompt_answer(peer, reply) : reply.size() > kMaxSmallResultBytes;
    SendOptions options = make_options(is_large ? criticality + (is_write ? 1 : 0) : priority);
    // A read-only transaction runs again for each copy of its request.
    options.deduplication_key = make_result_key(id, step);
    if (is_large) {
      options.extension = LifetimeExtension::kNever;
      options.lifetime =
          std::max(node_.get_deadline(id) - node_.now.wall, Duration()) + (2 * kAnswerGrace);
    } else if (reply.size() > kMaxSmallResultBytes) {
      // Only then does get_spare_bytes() count it.
      options.extension = LifetimeExtension::kAlways;
    }
    node_.network.send_message(peer, reply, options);
  }

  /// Sends the answer of a write, whose encoding is `encoded`. If it must wait behind more critical
  /// results, an abridged one reports the decision in time.
  void send_write_answer(PeerId peer, protocol::Answer answer, ByteView encoded,
                         Criticality criticality) {
    const bool is_prompt = is_prompt_answer(peer, encoded);
    send_result(peer, encoded, answer.id, std::nullopt, criticality, kCompletionPriority);
    if (!is_prompt && answer.decision.readings.size() > kAbridgedReadingCount) {
      send_abridged_answer(peer, std::move(answer), criticality);
    }
  }

  /// Like send_write_answer(), from an encoded `decision`. Returns false, having sent nothing, if
  /// that is large.
  bool try_send_small_answer(PeerId peer, const TransactionId& id, ByteView decision,
                             Criticality criticality) {
    if (decision.size() > kMaxSmallResultBytes / 2) {
      return false;
    }
    // An Envelope with an Answer that is not abridged.
    envelope_.clear();
    encode_to(envelope_, Channel::kClient);
    encode_to(envelope_, term_);
    envelope_.write_varint(boost::mp11::mp_find<protocol::Reply, protocol::Answer>::value);
    encode_to(envelope_, id);
    envelope_.write_raw(decision);
    encode_to(envelope_, false);
    send_result(peer, envelope_.get_view(), id, std::nullopt, criticality, kCompletionPriority);
    return true;
  }

  /// Sends what the client reports if the complete answer does not arrive in time.
  void send_abridged_answer(PeerId peer, protocol::Answer answer, Criticality criticality) {
    if (std::vector<ReadingUse>& readings = answer.decision.readings;
        readings.size() > kAbridgedReadingCount) {
      std::ranges::partial_sort(readings, readings.begin() + kAbridgedReadingCount, {},
                                &ReadingUse::expires_at);
      readings.resize(kAbridgedReadingCount);
    }
    answer.is_abridged = true;
    if (const ByteView abridged = encode_reply(answer); is_prompt_answer(peer, abridged)) {
      send_result(peer, abridged, answer.id, kAbridgedAnswerStep, criticality, kCompletionPriority);
    }
  }

  void send_batch(PeerId peer, const protocol::StreamBatch& batch, Priority priority) {
    SendOptions options = make_options(priority);
    options.is_urgent = true;
    options.extension = LifetimeExtension::kAlways;
    node_.network.send_message(peer, encode_reply(batch), options);
  }

  template <typename Reply>
  void send_reply(PeerId peer, const Reply& reply, Priority priority = kCompletionPriority) {
    send_encoded(peer, encode_reply(reply), priority);
  }

  void send_hello_reply(PeerId peer, const protocol::LeaderInfo& reply, bool is_best_effort) {
    SendOptions options = make_options(kControlPriority);
    if (is_best_effort) {
      options.lifetime = {};
      options.extension = LifetimeExtension::kNever;
    }
    node_.network.send_message(peer, encode_reply(reply), options);
  }

  /// True if the `answer` of a write may precede all results.
  [[nodiscard]] bool is_prompt_answer(PeerId peer, ByteView answer) const {
    return answer.size() <= kMaxSmallResultBytes ||
           answer.size() <= node_.network.get_spare_bytes(peer, kCompletionPriority,
                                                          kMaxAnswerDelay, kMaxPromptAnswerBytes);
  }

 private:
  static constexpr Duration kLifetime = std::chrono::seconds(2);
  static constexpr std::size_t kMaxSmallResultBytes = 4096;
  static constexpr std::size_t kMaxPromptAnswerBytes = std::size_t{32} << 10U;
  static constexpr Duration kMaxAnswerDelay = std::chrono::milliseconds(20);
  static constexpr std::uint32_t kAbridgedReadingCount = 16;
  /// Gives an abridged answer its own deduplication key.
  static constexpr std::uint32_t kAbridgedAnswerStep = std::numeric_limits<std::uint32_t>::max();

  [[nodiscard]] std::uint64_t make_result_key(const TransactionId& id,
                                              std::optional<std::uint32_t> step) const {
    const std::array<std::uint64_t, 4> values{id.origin, id.sequence,
                                              static_cast<std::uint64_t>(term_),
                                              step ? *step + std::uint64_t{1} : 0};
    return site::hash_bytes({reinterpret_cast<const char*>(values.data()), sizeof values});
  }

  [[nodiscard]] SendOptions make_options(Priority priority) const {
    return {.priority = priority,
            .lifetime = kLifetime,
            .is_urgent = node_.policy.is_top(priority),
            .extension = LifetimeExtension::kOnceStarted,
            .deduplication_key = kContentKey};
  }

  const site::NodeContext& node_;
  protocol::Term term_;
  ByteWriter envelope_;
};

struct Caller {
  PeerId peer{};
  const txn::CatalogPointer& catalog;
  /// Owned by `catalog`. A role that it does not define has no privileges and an empty name.
  const program::Role& role;
  /// protocol::Hello::client_id.
  std::uint64_t client_id = 0;
  /// Set while the shard needs a recovery. It replaces every denial.
  const Error* refusal = nullptr;

  [[nodiscard]] Error make_denial(std::string_view action) const {
    if (refusal != nullptr) {
      return *refusal;
    }
    return {Reason::kPermissionDenied,
            role.name.empty() ? std::string("the connection's role does not exist")
                              : fmt::format("role \"{}\" may not {}", role.name, action)};
  }
};

inline Error make_unknown_table_error(std::string_view kind, std::string_view name) {
  return {Reason::kInvalidRequest,
          fmt::format("{} \"{}\" does not exist", kind, name.substr(0, 100))};
}

/// Whether a service has dealt with a request, or needs it again after the state has changed.
enum class Handling : std::uint8_t { kDone, kDeferred };

inline bool can_read_table(const program::Role& role, program::TableId table) {
  return role.is_administrator || role.readable_tables.contains(table);
}

}  // namespace firmdb::shard
