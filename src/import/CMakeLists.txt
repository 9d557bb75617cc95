add_layer(import canopy_fuse)
