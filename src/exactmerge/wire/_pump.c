/* The pump and its TLS settings, for Python. _pump.pyi says what each function does. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include "pump.h"

/* For TLS 1.2: those that Python's ssl module allows. */
#define CIPHERS "@SECLEVEL=2:ECDHE+AESGCM:ECDHE+CHACHA20:ECDHE+AES:DHE+AES:!aNULL:!aDSS:!SHA1:!AESCCM"

/* What a node offers by ALPN when it calls another, with each name's length before it. Others speak the second. */
#define PEER_PROTOCOLS "\017exactmerge-peer\010http/1.1"
#define PEER_PROTOCOLS_BYTES (sizeof PEER_PROTOCOLS - 1)
#define LIST_LENGTH_BYTES 2

static BIO_METHOD *records;

static PyObject *tls_error(const char *what, const char *more) {
    unsigned long error = ERR_peek_error();
    int is_errno = ERR_GET_LIB(error) == ERR_LIB_SYS;
    const char *reason = is_errno ? strerror(ERR_GET_REASON(error)) : ERR_reason_error_string(error);
    ERR_clear_error();
    return PyErr_Format(PyExc_OSError, "%s%s: %s", what, more, reason ? reason : "it is not valid");
}

static void free_context(PyObject *capsule) { SSL_CTX_free(PyCapsule_GetPointer(capsule, "context")); }

/* A connection that began with the sites' certificate names the cluster's own, which a peer is shown instead. */
static int choose_certificate(SSL *tls, int *alert, void *unused) {
    SSL_CTX *for_peers = SSL_get_app_data(tls);
    const unsigned char *offer;
    size_t size;
    if (!for_peers) return SSL_CLIENT_HELLO_SUCCESS;
    if (!SSL_client_hello_get0_ext(tls, TLSEXT_TYPE_application_layer_protocol_negotiation, &offer, &size))
        return SSL_CLIENT_HELLO_SUCCESS;
    if (size != LIST_LENGTH_BYTES + PEER_PROTOCOLS_BYTES) return SSL_CLIENT_HELLO_SUCCESS;
    if (memcmp(offer + LIST_LENGTH_BYTES, PEER_PROTOCOLS, PEER_PROTOCOLS_BYTES)) return SSL_CLIENT_HELLO_SUCCESS;
    if (SSL_set_SSL_CTX(tls, for_peers)) return SSL_CLIENT_HELLO_SUCCESS;
    *alert = SSL_AD_INTERNAL_ERROR;
    return SSL_CLIENT_HELLO_ERROR;
}

static PyObject *new_context(PyObject *self, PyObject *args) {
    const char *ca, *certificate, *key;
    unsigned long verify_flags;
    if (!PyArg_ParseTuple(args, "yyyk", &ca, &certificate, &key, &verify_flags)) return NULL;
    ERR_clear_error();
    SSL_CTX *context = SSL_CTX_new(TLS_method());
    if (context) SSL_CTX_set_default_passwd_cb_userdata(context, ""); /* It would ask on the terminal. */
    if (!context || !SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) ||
        !SSL_CTX_set_cipher_list(context, CIPHERS))
        tls_error("OpenSSL", "");
    else if (!SSL_CTX_load_verify_locations(context, ca, NULL))
        tls_error(ca, " as the CA's certificate in PEM form");
    else if (!SSL_CTX_use_certificate_chain_file(context, certificate))
        tls_error(certificate, " as this node's certificate in PEM form");
    else if (!SSL_CTX_use_PrivateKey_file(context, key, SSL_FILETYPE_PEM) || !SSL_CTX_check_private_key(context))
        tls_error(key, " as the key of this node's certificate in PEM form");
    if (PyErr_Occurred()) return SSL_CTX_free(context), NULL;
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), verify_flags);
    SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
    /* Tickets are a quarter of a handshake's cost, and the clients never resume a session. */
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_client_hello_cb(context, choose_certificate, NULL);
    return PyCapsule_New(context, "context", free_context);
}

static void free_pump(PyObject *capsule) {
    Pump *pump = PyCapsule_GetPointer(capsule, "pump");
    close(pump->epoll), close(pump->wake), close(pump->answers);
    free(pump);
}

static PyObject *new_pump(PyObject *self, PyObject *unused) {
    Pump *pump = malloc(sizeof(Pump));
    if (!pump) return PyErr_NoMemory();
    int flags = EFD_CLOEXEC | EFD_NONBLOCK;
    *pump = (Pump){epoll_create1(EPOLL_CLOEXEC), eventfd(0, flags), eventfd(0, flags), PTHREAD_MUTEX_INITIALIZER};
    struct epoll_event wake = {.events = EPOLLIN};
    int failed = pump->answers < 0 || epoll_ctl(pump->epoll, EPOLL_CTL_ADD, pump->wake, &wake) < 0, error = errno;
    PyObject *capsule = PyCapsule_New(pump, "pump", free_pump);
    if (!failed) return Py_BuildValue("Ni", capsule, pump->answers);
    Py_XDECREF(capsule);
    return errno = error, PyErr_SetFromErrno(PyExc_OSError);
}

static PyObject *run_pump(PyObject *self, PyObject *capsule) {
    Pump *pump = PyCapsule_GetPointer(capsule, "pump");
    if (!pump) return NULL;
    Py_BEGIN_ALLOW_THREADS
    run(pump);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *stop_pump(PyObject *self, PyObject *capsule) {
    Pump *pump = PyCapsule_GetPointer(capsule, "pump");
    if (!pump) return NULL;
    ask(pump, NULL);
    Py_RETURN_NONE;
}

/* With a host, as a client that accepts no certificate but that host's. */
static int secure(Link *link, SSL_CTX *context, SSL_CTX *for_sites, const char *host) {
    SSL *tls = link->tls = SSL_new(for_sites && !host ? for_sites : context);
    BIO *bio = tls ? BIO_new(records) : NULL;
    if (!bio) return 0;
    BIO_set_data(bio, link);
    SSL_set_bio(tls, bio, bio);
    if (!host) {
        SSL_set_mode(tls, SSL_MODE_NO_AUTO_CHAIN); /* It would verify our own chain in every handshake. */
        if (for_sites && !SSL_set_app_data(tls, context)) return 0;
        return SSL_set_accept_state(tls), 1;
    }
    SSL_set_connect_state(tls);
    if (SSL_set_alpn_protos(tls, (const unsigned char *)PEER_PROTOCOLS, PEER_PROTOCOLS_BYTES)) return 0;
    SSL_set_verify(tls, SSL_VERIFY_PEER, NULL);
    SSL_set_hostflags(tls, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
    if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls), host)) return 1;
    ERR_clear_error();
    return *host && *host != '.' && SSL_set1_host(tls, host) && SSL_set_tlsext_host_name(tls, host);
}

static void free_link(PyObject *capsule) {
    Link *link = PyCapsule_GetPointer(capsule, "link");
    SSL_free(link->tls);
    Py_XDECREF((PyObject *)PyCapsule_GetContext(capsule));
    free(link);
}

static PyObject *open_link(PyObject *self, PyObject *args) {
    PyObject *pump_capsule, *context_capsule, *sites_capsule = Py_None, *capsule;
    const char *host;
    int fd;
    if (!PyArg_ParseTuple(args, "OiOz|O", &pump_capsule, &fd, &context_capsule, &host, &sites_capsule)) return NULL;
    Pump *pump = PyCapsule_GetPointer(pump_capsule, "pump");
    SSL_CTX *context = pump && context_capsule != Py_None ? PyCapsule_GetPointer(context_capsule, "context") : NULL;
    SSL_CTX *for_sites = context && sites_capsule != Py_None ? PyCapsule_GetPointer(sites_capsule, "context") : NULL;
    if (PyErr_Occurred()) return NULL;
    if (pump->is_stopping) return PyErr_Format(PyExc_ValueError, "the pump is stopped");
    Link *link = malloc(sizeof(Link));
    if (!link) return PyErr_NoMemory();
    *link = (Link){.fd = fd, .readable = 1, .writable = 1, .pump = pump};
    if (!(capsule = PyCapsule_New(link, "link", free_link))) return free(link), NULL;
    PyCapsule_SetContext(capsule, Py_NewRef(context_capsule)); /* The handshake may yet turn to it. */
    struct epoll_event events = {.events = EPOLLIN | EPOLLOUT | EPOLLET, .data.ptr = link};
    if (context && !secure(link, context, for_sites, host)) tls_error("TLS cannot begin with ", host ? host : "a client");
    else if (epoll_ctl(pump->epoll, EPOLL_CTL_ADD, fd, &events) < 0) PyErr_SetFromErrno(PyExc_OSError);
    else return Py_NewRef(capsule); /* The pump's own reference, until it has delivered the close. */
    Py_DECREF(capsule);
    return NULL;
}

/* Moves the link to its next state, or says why it has none. */
static int admit(Pump *pump, Link *link, Kind kind) {
    const char *objection = link->is_closed                    ? "the link is closed"
                            : link->pump != pump               ? "the link is another pump's"
                            : pump->is_stopping                ? "the pump is stopped"
                            : kind == READ && link->is_reading ? "the link is being read already"
                                                               : NULL;
    if (objection) return PyErr_SetString(PyExc_ValueError, objection), 0;
    link->is_reading |= kind == READ;
    link->is_closed = kind == CLOSE;
    return 1;
}

static PyObject *submit(PyObject *args, Kind kind) {
    PyObject *pump_capsule;
    Task *task = calloc(1, sizeof(Task));
    if (!task) return PyErr_NoMemory();
    Pump *pump;
    const char *format = kind == WRITE ? "OOOy*" : "OOO";
    if (!PyArg_ParseTuple(args, format, &pump_capsule, &task->owner, &task->callback, &task->source) ||
        !(pump = PyCapsule_GetPointer(pump_capsule, "pump")) ||
        !(task->link = PyCapsule_GetPointer(task->owner, "link")) || !admit(pump, task->link, kind))
        return PyBuffer_Release(&task->source), free(task), NULL;
    task->kind = kind;
    Py_INCREF(task->owner), Py_INCREF(task->callback);
    ask(pump, task);
    Py_RETURN_NONE;
}

static PyObject *read_link(PyObject *self, PyObject *args) { return submit(args, READ); }
static PyObject *write_link(PyObject *self, PyObject *args) { return submit(args, WRITE); }
static PyObject *close_link(PyObject *self, PyObject *args) { return submit(args, CLOSE); }

static PyObject *outcome(const Task *task) {
    if (task->error) {
        const char *reason = task->reason ? task->reason : strerror(task->error);
        return PyObject_CallFunction(PyExc_ConnectionError, "is", task->error, reason);
    }
    return task->kind == READ ? PyBytes_FromStringAndSize(task->received, task->moved) : PyLong_FromSize_t(task->moved);
}

static PyObject *deliver(PyObject *self, PyObject *capsule) {
    Pump *pump = PyCapsule_GetPointer(capsule, "pump");
    if (!pump) return NULL;
    Tasks done = take_answers(pump);
    for (Task *task; (task = pop(&done)); free(task)) {
        PyObject *result = outcome(task);
        if (task->kind == READ) task->link->is_reading = 0;
        if (task->kind == CLOSE) Py_DECREF(task->owner);
        free(task->received);
        PyBuffer_Release(&task->source);
        PyObject *returned = result ? PyObject_CallFunctionObjArgs(task->callback, result, NULL) : NULL;
        if (!returned) PyErr_WriteUnraisable(task->callback); /* The other connections must still hear theirs. */
        Py_XDECREF(returned), Py_XDECREF(result), Py_DECREF(task->callback), Py_DECREF(task->owner);
    }
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"context", new_context, METH_VARARGS, NULL},
    {"create", new_pump, METH_NOARGS, NULL},
    {"run", run_pump, METH_O, NULL},
    {"stop", stop_pump, METH_O, NULL},
    {"open", open_link, METH_VARARGS, NULL},
    {"read", read_link, METH_VARARGS, NULL},
    {"write", write_link, METH_VARARGS, NULL},
    {"close", close_link, METH_VARARGS, NULL},
    {"deliver", deliver, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_pump", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__pump(void) {
    records = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "records");
    if (!records || !BIO_meth_set_read_ex(records, read_records) || !BIO_meth_set_write_ex(records, write_records) ||
        !BIO_meth_set_ctrl(records, control_records))
        return PyErr_NoMemory();
    return PyModule_Create(&definition);
}
