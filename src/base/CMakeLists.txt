firmdb_add_library(base Boost::headers fmt::fmt absl::btree absl::flat_hash_map absl::flat_hash_set
                   absl::inlined_vector absl::strings)
