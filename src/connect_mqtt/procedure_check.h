// Finds the procedures whose commands do not leave as their statements suggest. The change stream
// has a transaction's net effect on each row, and not in the order of its statements.
#pragma once

#include "connect_mqtt/mapping.h"

namespace firmdb::connect::mqtt {

/// One message for each procedure that can run several statements on the command tables of
/// `mapping` in one transaction, if one of them is an INSERT or an UPDATE. Also one for each topic
/// that several rows share, because only the changes of one row are in serial order.
std::vector<std::string> list_procedure_warnings(const Mapping& mapping,
                                                 const program::Catalog& catalog);

}  // namespace firmdb::connect::mqtt
