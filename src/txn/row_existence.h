// Makes sure that a commit with participants changes a row, where a rule depends on that.
#pragma once

#include "program/write_set.h"

namespace firmdb::txn {

/// An update or a delete by intent changes nothing if its row is missing. If that could be so for
/// all of `writes`, adds the guard that one of the rows exists. The attempt of a missing row then
/// runs again with exact reads. The row of a hold-off does not count.
void require_changed_row(program::WriteSet& writes);

}  // namespace firmdb::txn
