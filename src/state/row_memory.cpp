#include "state/row_memory.h"

namespace firmdb::state {

void RowMemory::resize_row(ByteView key, std::size_t old_size, std::size_t new_size) {
  for (Usage* usage : {&tables_[program::get_table_id(key)], &total_}) {
    usage->row_count += new_size > 0 ? 1 : 0;
    usage->row_count -= old_size > 0 ? 1 : 0;
    usage->byte_count += estimate_row_bytes(key.size(), new_size);
    usage->byte_count -= estimate_row_bytes(key.size(), old_size);
  }
}

}  // namespace firmdb::state
