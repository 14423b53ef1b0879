"""Who a site or an admin is, and when their access begins and ends."""
