add_layer(runtime canopy_base)
