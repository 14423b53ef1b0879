"""What test_ended_tokens.py shares with other tests."""


def delete(admin, *models):
    for model in models:
        admin.delete_model(model, admin.model_status(model).id)


def valid(admin, model):
    return [site.name for site in admin.sites(model) if not site.revoked]
