// Compares a site's log with the point of it that a client has seen: protocol::Hello::history.
#pragma once

#include "shard/client_link.h"
#include "site/leader_context.h"

namespace firmdb::shard {

protocol::HistoryMark make_history_mark(const state::ShardState& state);
/// True if `mark` is from other disks than those of `state`.
bool has_other_incarnation(const state::ShardState& state,
                           const std::optional<protocol::HistoryMark>& mark);
/// True at a leader that is deposed, or whose site has been erased or has returned to older files.
bool lacks_history(const state::ShardState& state,
                   const std::optional<protocol::HistoryMark>& mark);
/// If the log lacks `hello.history`, tells `peer` so once the leadership is confirmed.
void report_history_loss(site::LeaderContext& context, ClientLink& link, PeerId peer,
                         const protocol::Hello& hello);

}  // namespace firmdb::shard
