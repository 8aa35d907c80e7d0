// A client's messages to and from its site's leader, by way of a follower.
#pragma once

#include "base/actor.h"

namespace firmdb::protocol {

/// From a client to a replica that has accepted its Hello, which passes it to its leader.
struct ForwardedRequest {
  Channel channel = Channel::kForwarded;
  Priority priority = 0;
  /// The leader ignores it while its transaction is open, and answers that on the direct link.
  bool is_lookup = false;
  /// An encoded Envelope<Request>.
  ByteView envelope;
};

struct ForwardedReply {
  Channel channel = Channel::kForwarded;
  /// An encoded Envelope<Reply>.
  ByteView envelope;
};

}  // namespace firmdb::protocol
