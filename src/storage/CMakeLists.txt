add_layer(storage canopy_model)
