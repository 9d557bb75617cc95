add_layer(io canopy_model Threads::Threads)
