add_layer(base fmt::fmt spdlog::spdlog absl::btree absl::flat_hash_map absl::flat_hash_set absl::node_hash_map absl::function_ref absl::inlined_vector absl::strings)
