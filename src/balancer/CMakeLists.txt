add_layer(balancer canopy_migration)
