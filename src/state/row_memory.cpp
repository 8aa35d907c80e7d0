#include "state/row_memory.h"

namespace firmdb::state {

void assign_row(RowBuffer& buffer, ByteView row) {
  if (row.size() == buffer.size()) {
    store_raw(buffer.data(), row);
    return;
  }
  if (row.size() > buffer.capacity() ||
      buffer.capacity() > std::max(kInlineRowBytes, get_heap_bytes(row.size()) * 9 / 8)) {
    buffer = RowBuffer(row.begin(), row.end());
    return;
  }
  buffer.resize(row.size());
  store_raw(buffer.data(), row);
}

void RowMemory::resize_row(ByteView key, std::size_t old_size, std::size_t new_size) {
  for (Usage* usage : {&tables_[program::get_table_id(key)], &total_}) {
    usage->row_count += new_size > 0 ? 1 : 0;
    usage->row_count -= old_size > 0 ? 1 : 0;
    usage->byte_count += estimate_row_bytes(key.size(), new_size);
    usage->byte_count -= estimate_row_bytes(key.size(), old_size);
  }
}

}  // namespace firmdb::state
