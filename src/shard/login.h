// What a client's connection has proved, and the role that a catalog gives it for that.
#pragma once

#include <string>

#include "program/catalog.h"
#include "protocol/client_messages.h"

namespace firmdb::shard {

struct Login {
  /// The role that the certificate names.
  std::string identity;
  /// Empty until a Hello is accepted.
  std::string role;
  /// protocol::Hello::role_id.
  std::uint32_t role_id = 0;
  /// protocol::Hello::history.
  std::optional<protocol::HistoryMark> history;
  /// protocol::Hello::client_id.
  std::uint64_t client_id = 0;
  /// protocol::Hello::rank.
  protocol::ClientRank rank = 0;

  /// Returns nullptr if `role` does not exist, has been created again since the login, or may not
  /// be assumed by `identity`.
  [[nodiscard]] const program::Role* find_role(const program::Catalog& catalog) const {
    if (role != identity) {
      const program::Role* holder = catalog.find_role(identity);
      if (holder == nullptr || !holder->is_administrator) {
        return nullptr;
      }
    }
    const program::Role* found = catalog.find_role(role);
    return found != nullptr && (role_id == 0 || found->id == role_id) ? found : nullptr;
  }
};

}  // namespace firmdb::shard
