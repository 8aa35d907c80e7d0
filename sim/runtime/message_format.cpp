#include "sim/runtime/message_format.h"

#include "protocol/client_messages.h"
#include "replication/messages.h"
#include "sim/runtime/value_format.h"
#include "site/messages.h"

namespace firmdb::sim {
namespace {

bool try_format_batch(const auto& /*other_body*/, std::string& /*text*/) { return false; }

template <typename Body>
bool try_format_batch(const site::ReadBatch<Body>& batch, std::string& text) {
  text = "ReadBatch";
  batch.visit_bodies([&](ByteView body) { text += " " + format_value(decode_bytes<Body>(body)); });
  return true;
}

std::string format_site_message(ByteView message) {
  const std::optional<site::Envelope> envelope = decode_bytes<site::Envelope>(message);
  if (std::string text;
      envelope && std::visit([&](const auto& body) { return try_format_batch(body, text); },
                             envelope->message)) {
    return text;
  }
  const auto* relayed = envelope ? std::get_if<site::Relayed>(&envelope->message) : nullptr;
  if (relayed == nullptr) {
    return format_value(envelope);
  }
  return fmt::format("Relayed {}>{} {} {}", relayed->source.site, relayed->destination.site,
                     format_value(relayed->silence),
                     format_value(decode_bytes<site::Envelope>(relayed->envelope)));
}

}  // namespace

std::string format_message(ByteView message, bool is_from_node) {
  switch (static_cast<Channel>(message.front())) {
    case Channel::kReplication:
      return format_value(decode_bytes<replication::Message>(message));
    case Channel::kSite:
      return format_site_message(message);
    case Channel::kForwarded:
      return fmt::format("Forwarded {} bytes", message.size());
    case Channel::kVersion:
      return "VersionNotice";
    case Channel::kLinkCheck:
      return "LinkCheck";
    default:
      return is_from_node
                 ? format_value(decode_bytes<protocol::Envelope<protocol::Reply>>(message))
                 : format_value(decode_bytes<protocol::Envelope<protocol::Request>>(message));
  }
}

std::uint8_t get_site_message_type(ByteView message) {
  struct Prefix {
    Channel channel{};
    replication::Term term{};
    state::Incarnation sender_incarnation = 0;
    state::Incarnation receiver_incarnation = 0;
    state::IncarnationRecords other_incarnations;
    state::HistoryPoint point;
    state::HistoryPoints ancestors;
    std::uint16_t started_site_count = 0;
    ShardIndex receiver_shard_count = 0;
    std::uint8_t type = 0;
  } prefix;
  ByteReader reader(message);
  decode_from(reader, prefix);
  return prefix.type;
}

}  // namespace firmdb::sim
