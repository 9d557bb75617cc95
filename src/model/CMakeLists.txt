add_layer(model canopy_runtime)
