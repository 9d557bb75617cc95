add_layer(bench canopy_client)
