add_layer(replication canopy_storage)
